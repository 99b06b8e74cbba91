//! Access control lists of NFS 4, as the attribute `system.nfs4_acl` has them (RFC 7530, section 6).
//!
//! Entries are read in order, and the first that names an account and a right decides that right. Many servers
//! answer a `chmod` by discarding the list, and some refuse it. So a list that says more than a mode can is
//! changed as a list.

/// Read, write, append, delete and so on, one to a bit.
type Rights = u32;

const ALL: Rights = 0x001f_01ff;

const ALLOW: u32 = 0;
const DENY: u32 = 1;

/// An entry is passed on to new files, or to new folders.
const INHERITABLE: u32 = 0x1 | 0x2;
/// It is only passed on, and says nothing of the folder itself.
const INHERIT_ONLY: u32 = 0x8;
/// Its name is a group's.
const OF_A_GROUP: u32 = 0x40;

const OWNER: &[u8] = b"OWNER@";
const GROUP: &[u8] = b"GROUP@";
const EVERYONE: &[u8] = b"EVERYONE@";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Nfs4Acl(Vec<Entry>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Entry {
    kind: u32,
    flags: u32,
    rights: Rights,
    who: Vec<u8>,
}

impl Nfs4Acl {
    /// From XDR: a count, and entries of three numbers and a name, which is padded to whole words.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        fn word(bytes: &mut &[u8]) -> Option<u32> {
            Some(u32::from_be_bytes(bytes.split_off(..4)?.try_into().ok()?))
        }
        let (bytes, mut entries) = (&mut bytes, Vec::new());
        for _ in 0..word(bytes)? {
            let (kind, flags, rights) = (word(bytes)?, word(bytes)?, word(bytes)?);
            let length = word(bytes)? as usize;
            let who = bytes.split_off(..length.next_multiple_of(4))?[..length].to_vec();
            entries.push(Entry { kind, flags, rights, who });
        }
        Some(Self(entries))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = (self.0.len() as u32).to_be_bytes().to_vec();
        for Entry { kind, flags, rights, who } in &self.0 {
            bytes.extend([*kind, *flags, *rights, who.len() as u32].map(u32::to_be_bytes).concat());
            bytes.extend(who);
            bytes.resize(bytes.len().next_multiple_of(4), 0);
        }
        bytes
    }

    /// Whether a mode says all, so that a `chmod` loses nothing.
    pub fn is_plain(&self) -> bool {
        self.0.iter().all(|it| !it.is_named() && it.flags & INHERITABLE == 0)
    }

    /// With no rights for anybody but the owner. A folder still passes on what it did.
    pub fn closed(&self) -> Self {
        let owner = Entry { kind: ALLOW, flags: 0, rights: ALL, who: OWNER.into() };
        let inheritable = self.0.iter().filter(|it| it.flags & INHERITABLE != 0);
        let passed_on =
            inheritable.map(|it| Entry { flags: it.flags | INHERIT_ONLY, ..it.clone() });
        Self([owner].into_iter().chain(passed_on).collect())
    }

    /// A list that grants only what both do. It keeps the owner's rights, who could take any.
    pub fn meet(&self, other: &Self) -> Self {
        if self == other {
            return self.clone();
        }
        let (owners, rest) = self.0.iter().partition::<Vec<_>, _>(|it| it.who == OWNER);
        let denials = other.in_force().filter(|it| it.kind == DENY && it.is_named());
        let denials = denials.map(|it| Entry { flags: it.flags & OF_A_GROUP, ..it.clone() });
        let limit = |it: &Entry| match it.kind {
            ALLOW => Entry { rights: it.rights & other.granted_to(it), ..it.clone() },
            _ => it.clone(),
        };
        let mut entries = Vec::new();
        for entry in owners.into_iter().cloned().chain(denials).chain(rest.into_iter().map(limit)) {
            if entry.rights != 0 && !entries.contains(&entry) {
                entries.push(entry);
            }
        }
        Self(entries)
    }

    /// For a file that another group owns. The rights of the first do not pass to that one, and what that
    /// was denied is denied to all.
    pub fn for_another_group(&self) -> Self {
        let change = |it: &Entry| match (&it.who[..], it.kind) {
            (GROUP, DENY) => {
                Some(Entry { who: EVERYONE.into(), flags: it.flags & !OF_A_GROUP, ..it.clone() })
            }
            (GROUP, _) => None,
            _ => Some(it.clone()),
        };
        Self(self.0.iter().filter_map(change).collect())
    }

    fn in_force(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().filter(|it| it.flags & INHERIT_ONLY == 0 && it.who != OWNER)
    }

    /// The rights of all whom an `entry` names, unless a denial names them too.
    fn granted_to(&self, entry: &Entry) -> Rights {
        let (mut granted, mut denied) = (0, 0);
        for it in self.in_force() {
            let is_the_same = it.who == entry.who
                && (!it.is_named() || (it.flags ^ entry.flags) & OF_A_GROUP == 0);
            match it.kind {
                ALLOW if is_the_same || it.who == EVERYONE => granted |= it.rights & !denied,
                DENY if !it.is_named() => denied |= it.rights,
                _ => {}
            }
        }
        granted
    }
}

impl Entry {
    fn is_named(&self) -> bool {
        ![OWNER, GROUP, EVERYONE].contains(&&self.who[..])
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    const NAMES: [&[u8]; 6] = [OWNER, EVERYONE, GROUP, b"ann@lab", b"clinic@lab", b"it@lab"];

    fn random(rng: &mut Rng) -> Nfs4Acl {
        let count = rng.usize(..7);
        let entry = |_| Entry {
            kind: rng.choice([ALLOW, ALLOW, DENY]).unwrap(),
            flags: rng.choice([0, 0, INHERITABLE, INHERITABLE | INHERIT_ONLY]).unwrap(),
            rights: rng.u32(..4),
            who: rng.choice(NAMES).unwrap().into(),
        };
        Nfs4Acl((0..count).map(entry).collect())
    }

    /// The rights of an account that is not the owner, and that answers to the names whose bits are set.
    fn rights_of(acl: &Nfs4Acl, names: u32) -> Rights {
        let is_meant = |it: &&Entry| {
            let at = NAMES.iter().position(|name| *name == it.who).unwrap();
            it.flags & INHERIT_ONLY == 0 && (names << 2 | 0b10) >> at & 1 == 1
        };
        let is_allowed = |right: &Rights| {
            let first = acl.0.iter().filter(is_meant).find(|it| it.rights & right != 0);
            first.is_some_and(|it| it.kind == ALLOW)
        };
        [1, 2].into_iter().filter(is_allowed).sum()
    }

    #[test]
    fn no_list_that_is_made_from_others_grants_more_than_they_do() {
        let rng = &mut Rng::with_seed(1);
        for _ in 0..20_000 {
            let (one, two) = (&random(rng), &random(rng));
            for names in 0..16 {
                let (own, theirs) = (rights_of(one, names), rights_of(two, names));
                assert_eq!(
                    rights_of(&one.meet(two), names) & !(own & theirs),
                    0,
                    "{one:?} {two:?}"
                );
                assert_eq!(rights_of(&one.for_another_group(), names ^ 1) & !own, 0, "{one:?}");
                assert_eq!(rights_of(&one.closed(), names), 0);
            }
            assert_eq!(Nfs4Acl::decode(&one.encode()).as_ref(), Some(one));
        }
    }

    #[test]
    fn a_closed_folder_passes_on_its_projects_entries_and_a_file_keeps_those_that_both_have() {
        let entry =
            |flags, rights, who: &[u8]| Entry { kind: ALLOW, flags, rights, who: who.into() };
        let project = b"\0\0\0\x01\0\0\0\0\0\0\0\x43\0\0\0\x01\0\0\0\x0aclinic@lab\0\0";
        let closed = Nfs4Acl::decode(project).unwrap().closed();
        assert_eq!(closed.0, [entry(0, ALL, OWNER), entry(0x4b, 1, b"clinic@lab")]);

        let new = Nfs4Acl(vec![entry(0x40, 3, b"clinic@lab"), entry(0, 1, EVERYONE)]);
        let old = Nfs4Acl(vec![entry(0x40, 1, b"clinic@lab")]);
        assert_eq!(new.meet(&old), old);
    }
}
