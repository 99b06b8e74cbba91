//! Keeps each named group's task numbers from one launch to the next, wherever the plan puts it.
//!
//! Tasks are numbered by their source's place. So the plan's sources are rearranged before they are
//! numbered: a group that the saved work knows goes back where it was, a new one goes at the end, and
//! vacant sources hold the place of one that is gone. The rest of the engine sees only the rearranged
//! plan. See `journal/sample-as-the-unit.md`.

use std::{collections::HashMap, iter, mem, ops::Range};

use anyhow::{Result, ensure};
use logstep_api::{Input, Plan, Source, Stage};
use logstep_protocol::shape::{Shape, reserved_for};
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

/// The slots of a launch, in the order of their task numbers. A plan without names has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots(pub Vec<Slot>);

/// The task numbers of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// How many sources it has room for.
    pub sources: u32,
    /// The name of its group, and that group's place in the plan. A slot that has been left is never
    /// used again.
    pub group: Option<(String, u32)>,
}

impl Slots {
    /// These slots of the launch that a `plan` follows, which had this `shape` and these `inputs`. State
    /// format 9 had no slots, so there each group is known by the name of its first source.
    pub fn completed(&self, shape: &Shape, inputs: &[Input], plan: &Plan) -> Self {
        if !self.0.is_empty() || !shape.has_named_groups() {
            return self.clone();
        }
        let groups = plan.sources.chunk_by(|a, b| a.group == b.group).zip(&plan.group_names);
        let owners = groups.flat_map(|(own, name)| own.iter().map(move |it| (&it.name, name)));
        let owners: HashMap<_, _> = owners.collect();
        let sources = inputs.iter().filter(|it| owners.contains_key(&it.name));
        let names: HashMap<_, _> = sources.map(|it| (it.tasks.start, owners[&it.name])).collect();
        let slot = |group: u64| {
            let tasks = shape.tasks_of(group..group + 1);
            let sources = ((tasks.end - tasks.start) / Source::MAX_TASKS) as u32;
            Slot {
                sources,
                group: names.get(&tasks.start).map(|&name| (name.clone(), group as u32)),
            }
        };
        Self(shape.groups(Stage::FIRST).iter().map(slot).collect())
    }

    /// Gives each of a plan's groups its `earlier` slot or a new one, and rearranges the plan to suit.
    /// Doing so again for the same plan, after its own slots, gives the same.
    pub fn assign(plan: &mut Plan, earlier: &Self) -> Result<Self> {
        if plan.group_names.is_empty() {
            return Ok(Self::default());
        }
        let sizes = plan.sources.chunk_by(|a, b| a.group == b.group).map(|it| it.len() as u32);
        let sizes = Vec::from_iter(sizes);
        ensure!(
            sizes.len() == plan.group_names.len() && plan.stages > 1,
            "a plan that names its groups needs sources for each name, and more than one stage"
        );
        let slots = earlier.followed_by(&plan.group_names, &sizes);
        slots.rearrange(plan, &sizes);
        Ok(slots)
    }

    /// The place in the plan of the group in each slot.
    pub fn places(&self) -> Vec<Option<u32>> {
        self.0.iter().map(|slot| Some(slot.group.as_ref()?.1)).collect()
    }

    /// The slot and the name of each group, in the plan's order.
    pub fn names(&self) -> Vec<(u64, &str)> {
        let named = (0..).zip(&self.0).filter_map(|(slot, it)| Some((slot, it.group.as_ref()?)));
        let mut named = Vec::from_iter(named);
        named.sort_by_key(|(_, (_, place))| *place);
        named.into_iter().map(|(slot, (name, _))| (slot, name.as_str())).collect()
    }

    /// Those that are not vacant.
    pub fn taken(&self) -> RangeSet {
        (0..).zip(&self.0).filter(|(_, it)| it.group.is_some()).map(|(at, _)| at..at + 1).collect()
    }

    /// The slots for groups with these `names`, and so many sources each. One that has outgrown its slot
    /// moves to a new one.
    fn followed_by(&self, names: &[String], sizes: &[u32]) -> Self {
        let named = self.0.iter().enumerate();
        let mut known: HashMap<&str, usize> =
            named.filter_map(|(at, slot)| Some((&*slot.group.as_ref()?.0, at))).collect();
        let vacated = self.0.iter().map(|&Slot { sources, .. }| Slot { sources, group: None });
        let mut slots = Vec::from_iter(vacated);
        for (place, (name, &sources)) in (0..).zip(names.iter().zip(sizes)) {
            let group = Some((name.clone(), place));
            match known.remove(&**name).filter(|&at| sources <= slots[at].sources) {
                Some(at) => slots[at].group = group,
                None => slots.push(Slot { sources, group }),
            }
        }
        Self(slots)
    }

    /// Moves each group's sources into its slot, and with them the inputs that only its tasks depend on.
    fn rearrange(&self, plan: &mut Plan, sizes: &[u32]) {
        let mut planned = mem::take(&mut plan.sources).into_iter();
        let mut groups: Vec<Vec<Source>> =
            sizes.iter().map(|&size| planned.by_ref().take(size as usize).collect()).collect();
        let planned_tasks = tasks_of_each(sizes.iter().copied());
        let slots_tasks = tasks_of_each(self.0.iter().map(|slot| slot.sources));
        let mut moves = HashMap::new();
        for ((number, slot), tasks) in (0..).zip(&self.0).zip(slots_tasks) {
            let place = slot.group.as_ref().map(|&(_, place)| place as usize);
            moves.extend(place.map(|place| (planned_tasks[place].clone(), tasks)));
            let own = place.map(|place| mem::take(&mut groups[place])).unwrap_or_default();
            let padded = own.into_iter().chain(iter::repeat_with(Source::vacant));
            let numbered = padded.map(|source| Source { group: number, ..source });
            plan.sources.extend(numbered.take(slot.sources as usize));
        }
        for input in &mut plan.inputs {
            input.tasks = moves.get(&input.tasks).unwrap_or(&input.tasks).clone();
        }
    }
}

/// The task numbers of consecutive groups that have so many sources.
fn tasks_of_each(sizes: impl Iterator<Item = u32>) -> Vec<Range<u64>> {
    let tasks = |end: &mut u32, size| {
        let start = mem::replace(end, *end + size);
        Some(reserved_for(start).start..reserved_for(*end).start)
    };
    sizes.scan(0, tasks).collect()
}

#[cfg(test)]
mod tests {
    use logstep_api::Input;

    use super::*;

    /// A group for each word, with a source for each of its letters, and named by the first.
    fn plan(words: &str) -> Plan {
        let mut plan = Plan { stages: 3, ..Plan::new(0) };
        for (group, word) in (0..).zip(words.split(' ')) {
            let first = reserved_for(plan.sources.len() as u32).start;
            let source = |letter: char| Source { name: letter.into(), group, data: Vec::new() };
            plan.sources.extend(word.chars().map(source));
            plan.group_names.push(word[..1].into());
            let tasks = first..reserved_for(plan.sources.len() as u32).start;
            plan.inputs.push(Input { tasks, ..Input::of_all_tasks(&word[..1], "") });
        }
        plan
    }

    /// The sources of the last of these launches, with a `-` for each that is vacant.
    fn after(launches: &[&str]) -> String {
        let (mut slots, mut last) = (Slots::default(), Plan::new(0));
        for words in launches {
            last = plan(words);
            slots = Slots::assign(&mut last, &slots).unwrap();
            let mut again = plan(words);
            assert_eq!(Slots::assign(&mut again, &slots).unwrap(), slots);
            assert_eq!(again, last);
        }
        let places = slots.places();
        for Input { name, tasks, .. } in &last.inputs {
            let first = &last.sources[(tasks.start / Source::MAX_TASKS) as usize];
            let place = places[first.group as usize].unwrap();
            assert_eq!([&first.name, &last.group_names[place as usize]], [name, name]);
        }
        last.sources.iter().map(|it| if it.is_vacant() { "-" } else { &it.name }).collect()
    }

    #[test]
    fn a_group_keeps_its_numbers_whatever_happens_to_the_others() {
        assert_eq!(after(&["a bc d"]), "abcd");
        assert_eq!(after(&["a bc d", "d a bc"]), "abcd");
        assert_eq!(after(&["a bc d", "e a d"]), "a--de");
        assert_eq!(after(&["a bc d", "a b d"]), "ab-d");
    }

    #[test]
    fn a_group_that_grows_or_returns_gets_new_numbers() {
        assert_eq!(after(&["a bc d", "ax bc d"]), "-bcdax");
        assert_eq!(after(&["a bc d", "bc d", "a bc d"]), "-bcda");
    }
}
