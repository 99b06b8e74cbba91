#!/bin/bash
# Installs whichever of the named Debian packages are missing. Without the right to, prints the
# line to run. Starts no daemon, now or at the next boot: the tests start their own.
#   need-packages.sh PACKAGE...
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "This is not Debian, so going on in the hope that it has the likes of: $*" >&2
  exit
fi

missing=()
for package; do
  status=$(dpkg-query --show --showformat '${db:Status-Status}\n' "$package" 2>/dev/null || true)
  grep -qx installed <<<"$status" || missing+=("$package")
done
((${#missing[@]})) || exit 0

if ((EUID != 0)); then
  if sudo --non-interactive true 2>/dev/null; then exec sudo "$0" "${missing[@]}"; fi
  echo "Some packages are missing. Run this line, then try again:" >&2
  echo "  sudo apt-get update && sudo apt-get install -y --no-install-recommends ${missing[*]}" >&2
  exit 1
fi

# Packages ask this program whether they may start their daemons, and 101 means no.
policy=/usr/sbin/policy-rc.d
if [[ ! -e $policy ]]; then
  trap 'rm -f "$policy"' EXIT
  printf '#!/bin/sh\nexit 101\n' >"$policy"
  chmod +x "$policy"
fi
enabled_daemons() {
  find /etc/systemd/system -path '*.wants/*' \
    \( -name 'moosefs-*' -o -name 'munge*' -o -name 'slurm*' -o -name 'nfs-*' -o -name 'rpcbind*' \
    -o -name 'gluster*' \) 2>/dev/null | sort || true
}
enabled_before=$(enabled_daemons)

echo "Installing ${missing[*]}" >&2
export DEBIAN_FRONTEND=noninteractive
apt-get update -qq
apt-get install -qq -y --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}" >/dev/null
comm -13 <(echo "$enabled_before") <(enabled_daemons) | xargs -r rm
