//! POSIX access control lists. A plain mode is such a list with no named entries.

use std::{collections::BTreeMap, ops::Range};

/// Read, write and search, as in one digit of a mode.
type Rights = u32;

const ALL: Rights = 0o7;

/// How the kernel tags the entries of a list, in the order in which it wants them.
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHER: u16 = 0x20;

const VERSION: u32 = 2;

/// A container may map only its user's own ids. Any other then has one of these, which says nothing of who it is.
const UNKNOWN_IDS: Range<u32> = UNKNOWN..UNKNOWN + (1 << 16);

/// The first of them stands for a file's owner or group.
pub const UNKNOWN: u32 = 0xfff0_0000;

const WRITE: Rights = 0o2;

/// Who may do what with a file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Acl {
    /// The group that owns the file.
    pub gid: u32,
    pub owner: Rights,
    group: Rights,
    other: Rights,
    users: BTreeMap<u32, Rights>,
    groups: BTreeMap<u32, Rights>,
    /// Limits all but `owner` and `other`. A list with named entries has one.
    mask: Option<Rights>,
}

impl Acl {
    pub fn of_mode(gid: u32, mode: u32) -> Self {
        let [owner, group, other] = [6, 3, 0].map(|shift| mode >> shift & ALL);
        Self { gid, owner, group, other, ..Self::default() }
    }

    /// From an extended attribute: a version, and entries of a tag, rights and an id.
    pub fn decode(gid: u32, bytes: &[u8]) -> Option<Self> {
        let (entries, rest) = bytes.strip_prefix(&VERSION.to_le_bytes())?.as_chunks::<8>();
        let mut acl = Self { gid, ..Self::default() };
        for (&[tag_low, tag_high, rights, _, id @ ..], unknown) in entries.iter().zip(UNKNOWN + 1..)
        {
            let (rights, id) = (Rights::from(rights), u32::from_le_bytes(id));
            let id = if id == u32::MAX { unknown } else { id };
            match u16::from_le_bytes([tag_low, tag_high]) {
                OWNER => acl.owner = rights,
                USER => _ = acl.users.insert(id, rights),
                OWNING_GROUP => acl.group = rights,
                GROUP => _ = acl.groups.insert(id, rights),
                MASK => acl.mask = Some(rights),
                OTHER => acl.other = rights,
                _ => return None,
            }
        }
        rest.is_empty().then_some(acl)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = VERSION.to_le_bytes().to_vec();
        let mut push = |tag: u16, id: u32, rights: Rights| {
            bytes.extend(tag.to_le_bytes());
            bytes.extend((rights as u16).to_le_bytes());
            bytes.extend(id.to_le_bytes());
        };
        push(OWNER, u32::MAX, self.owner);
        self.users.iter().for_each(|(&uid, &rights)| push(USER, uid, rights));
        push(OWNING_GROUP, u32::MAX, self.group);
        self.groups.iter().for_each(|(&gid, &rights)| push(GROUP, gid, rights));
        self.mask.into_iter().for_each(|mask| push(MASK, u32::MAX, mask));
        push(OTHER, u32::MAX, self.other);
        bytes
    }

    /// Its middle digit is the mask, if there is one, and then says nothing of the group's rights.
    pub fn mode(&self) -> u32 {
        self.owner << 6 | self.mask.unwrap_or(self.group) << 3 | self.other
    }

    /// Whether the mode says all.
    pub fn is_plain(&self) -> bool {
        self.mask.is_none()
    }

    /// Whether a `chmod` can turn it into the `other`.
    pub fn has_entries_of(&self, other: &Self) -> bool {
        self.is_plain() && other.is_plain()
            || (self.is_plain(), self.group, &self.users, &self.groups)
                == (other.is_plain(), other.group, &other.users, &other.groups)
    }

    /// Whether its group or a named entry is [unknown](UNKNOWN_IDS).
    pub fn has_unknown_ids(&self) -> bool {
        self.users.keys().chain(self.groups.keys()).chain([&self.gid]).any(is_unknown)
    }

    /// Whether it takes those to say who may read.
    pub fn has_unknown_readers(&self) -> bool {
        let without_writing = !(WRITE << 6 | WRITE << 3 | WRITE);
        !self.clone().limited_to(without_writing).is_within(&self.without_unknown_ids())
    }

    /// A list that grants no more, whoever the unknown ids are. It names none, and if its group is one, any will do.
    pub fn without_unknown_ids(&self) -> Self {
        if !self.has_unknown_ids() {
            return self.clone();
        }
        let of_unknown_users = self.users.iter().filter(|(uid, _)| is_unknown(uid));
        let of_anybody = of_unknown_users.fold(ALL, |least, (_, &it)| least & self.masked(it));
        let of_unknown_groups = self.group_entries().filter(|(gid, _)| is_unknown(gid));
        let mut known = self.clone();
        known.users.retain(|uid, _| !is_unknown(uid));
        known.groups.retain(|gid, _| !is_unknown(gid));
        known.groups.values_mut().chain([&mut known.group]).for_each(|it| *it &= of_anybody);
        known.other = of_unknown_groups.fold(self.other & of_anybody, |least, (_, it)| least & it);
        if is_unknown(&self.gid) {
            known.group = known.least_of_unnamed();
        }
        known.simplified()
    }

    /// What `chmod` leaves if it takes away the rights that are not in `mode`.
    pub fn limited_to(mut self, mode: u32) -> Self {
        self.owner &= mode >> 6;
        *self.mask.as_mut().unwrap_or(&mut self.group) &= mode >> 3;
        self.other &= mode;
        self
    }

    /// Whether no account but the owner has a right that the `wider` list denies it.
    pub fn is_within(&self, wider: &Self) -> bool {
        let uids = self.users.keys().chain(wider.users.keys()).copied().map(Some).chain([None]);
        let gids = self.group_entries().chain(wider.group_entries()).map(|(gid, _)| Some(gid));
        let gids = Vec::from_iter(gids.chain([None]));
        // If any account has one, so has one with at most two groups: one that grants, one that denies.
        let is_within_for = |uid| {
            let mut pairs = gids.iter().flat_map(|&one| gids.iter().map(move |&two| [one, two]));
            pairs.all(|gids| self.rights_of(uid, gids) & !wider.rights_of(uid, gids) == 0)
        };
        self == wider || uids.into_iter().all(is_within_for)
    }

    /// A list that grants only what both do. It keeps the owner's rights, who could take any.
    pub fn meet(&self, other: &Self) -> Self {
        if self.is_within(other) {
            return self.clone();
        } else if other.is_within(self) {
            return Self { owner: self.owner, ..other.clone() };
        }
        let uids = self.users.keys().chain(other.users.keys());
        let gids = self.group_entries().chain(other.group_entries());
        let of_group = |gid| self.least_of_group(gid) & other.least_of_group(gid);
        let both = Self {
            group: of_group(self.gid),
            other: self.other & other.other,
            users: uids.map(|&it| (it, self.least_of_user(it) & other.least_of_user(it))).collect(),
            groups: gids.map(|(gid, _)| (gid, of_group(gid))).collect(),
            mask: None,
            ..*self
        };
        both.simplified()
    }

    /// For a file that another group owns. The rights of the first do not pass to that one.
    pub fn for_group(&self, gid: u32) -> Self {
        if gid == self.gid {
            return self.clone();
        }
        let groups = self.group_entries().map(|(it, _)| (it, self.least_of_group(it))).collect();
        Self { gid, group: self.least_of_group(gid), groups, ..self.clone() }.simplified()
    }

    /// For a file that passes from one owner to another. The first keeps its rights.
    pub fn passing(&self, from: u32, to: u32) -> Self {
        if from == to {
            return self.clone();
        }
        let mut passed = Self { mask: None, ..self.clone().simplified() };
        passed.users.remove(&to);
        // Root needs no entry.
        passed.users.extend((from != 0).then_some((from, self.owner)));
        passed.simplified()
    }

    /// A plain mode that grants no more, for a file system without lists.
    pub fn flattened(&self) -> Self {
        let of_users = self.users.keys().fold(ALL, |least, &uid| least & self.least_of_user(uid));
        let group = self.least_of_group(self.gid) & of_users;
        Self::of_mode(self.gid, self.owner << 6 | group << 3 | self.least_of_unnamed() & of_users)
    }

    /// Grants the same, with the mask applied and without the entries that make no difference.
    fn simplified(mut self) -> Self {
        let mask = self.mask.take().unwrap_or(ALL);
        self.group &= mask;
        self.users.values_mut().chain(self.groups.values_mut()).for_each(|it| *it &= mask);
        let users = self.users.keys().map(|&uid| (USER, uid));
        for (tag, id) in Vec::from_iter(users.chain(self.groups.keys().map(|&gid| (GROUP, gid)))) {
            let mut without = self.clone();
            if tag == USER { &mut without.users } else { &mut without.groups }.remove(&id);
            if without.is_within(&self) && self.is_within(&without) {
                self = without;
            }
        }
        let named = self.users.values().chain(self.groups.values()).copied();
        self.mask = named.reduce(|all, it| all | it).map(|named| named | self.group);
        self
    }

    fn masked(&self, rights: Rights) -> Rights {
        rights & self.mask.unwrap_or(ALL)
    }

    fn group_entries(&self) -> impl Iterator<Item = (u32, Rights)> {
        let named = self.groups.iter().map(|(&gid, &rights)| (gid, rights));
        named.chain([(self.gid, self.group)]).map(|(gid, rights)| (gid, self.masked(rights)))
    }

    /// The rights of an account that is not the owner. `None` is an id that no list names.
    fn rights_of(&self, uid: Option<u32>, gids: [Option<u32>; 2]) -> Rights {
        let own = uid.and_then(|uid| self.users.get(&uid)).map(|&rights| self.masked(rights));
        own.or_else(|| self.granted_to(&gids)).unwrap_or(self.other)
    }

    fn granted_to(&self, gids: &[Option<u32>]) -> Option<Rights> {
        let entries = self.group_entries().filter(|&(gid, _)| gids.contains(&Some(gid)));
        entries.map(|(_, rights)| rights).reduce(|all, it| all | it)
    }

    /// What an account without an entry of its own has, whichever groups it is in.
    fn least_of_unnamed(&self) -> Rights {
        self.group_entries().fold(self.other, |least, (_, rights)| least & rights)
    }

    fn least_of_group(&self, gid: u32) -> Rights {
        self.granted_to(&[Some(gid)]).unwrap_or_else(|| self.least_of_unnamed())
    }

    fn least_of_user(&self, uid: u32) -> Rights {
        self.users.get(&uid).map_or_else(|| self.least_of_unnamed(), |&rights| self.masked(rights))
    }
}

pub fn is_unknown(id: &u32) -> bool {
    UNKNOWN_IDS.contains(id)
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn random(rng: &mut Rng) -> Acl {
        let mut acl = Acl::of_mode(rng.u32(..3), rng.u32(..0o1000));
        if rng.bool() {
            acl.users = (0..rng.u32(..3)).map(|_| (rng.u32(..3), rng.u32(..8))).collect();
            acl.groups = (0..rng.u32(..3)).map(|_| (rng.u32(..4), rng.u32(..8))).collect();
            acl.mask = Some(rng.u32(..8));
        }
        acl
    }

    /// The rights of every account, by the rule of acl(5).
    fn all_rights(acl: &Acl) -> Vec<Rights> {
        let rights = |uid: u32, member_of: u32| {
            let entries = acl.groups.iter().chain([(&acl.gid, &acl.group)]);
            let granted = entries.filter(|&(gid, _)| member_of >> gid & 1 == 1).map(|it| *it.1);
            let named = acl.users.get(&uid).copied().or(granted.reduce(|all, it| all | it));
            named.map_or(acl.other, |it| it & acl.mask.unwrap_or(ALL))
        };
        (0..4).flat_map(|uid| (0..16).map(move |member_of| rights(uid, member_of))).collect()
    }

    fn grants_no_more(narrow: &Acl, wide: &Acl) -> bool {
        all_rights(narrow).into_iter().zip(all_rights(wide)).all(|(it, wide)| it & !wide == 0)
    }

    #[test]
    fn no_list_grants_more_for_ids_that_a_container_hides_whichever_group_it_is_given() {
        let rng = &mut Rng::with_seed(2);
        for _ in 0..20_000 {
            let real = &random(rng);
            let hide = |entries: &BTreeMap<u32, Rights>| {
                let hidden = |id| if id == 0 { 0 } else { UNKNOWN + id };
                entries.iter().map(|(&id, &rights)| (hidden(id), rights)).collect()
            };
            let (users, groups) = (hide(&real.users), hide(&real.groups));
            let gid = if real.gid == 0 { 0 } else { UNKNOWN };
            let mut known = Acl { gid, users, groups, ..*real }.without_unknown_ids();
            known.gid = if gid == 0 { 0 } else { rng.u32(..4) };
            assert!(!known.has_unknown_ids() && grants_no_more(&known, real), "{real:?} {known:?}");
        }
        let readers = [0o644, 0o664, 0o600, 0o640, 0o604];
        let readers = readers.map(|mode| Acl::of_mode(UNKNOWN, mode).has_unknown_readers());
        assert_eq!(readers, [false, false, false, true, true]);
    }

    #[test]
    fn no_list_that_is_made_from_others_grants_more_than_they_do() {
        let rng = &mut Rng::with_seed(1);
        for _ in 0..20_000 {
            let (one, two) = (&random(rng), &random(rng));
            assert_eq!(one.is_within(two), grants_no_more(one, two), "{one:?} {two:?}");
            let both = &one.meet(two);
            assert!(grants_no_more(both, one) && grants_no_more(both, two), "{one:?} {two:?}");
            assert!(grants_no_more(&one.for_group(two.gid), one), "{one:?}");
            assert!(grants_no_more(&one.flattened(), one) && one.flattened().is_plain(), "{one:?}");
            assert_eq!(all_rights(&one.clone().simplified()), all_rights(one));
            assert_eq!(Acl::decode(one.gid, &one.encode()).as_ref(), Some(one));
        }
    }
}
