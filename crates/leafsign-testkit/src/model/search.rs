//! Runs a model and reports what the search found.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use stateright::{Checker, Chooser, Expectation, HasDiscoveries, Model};

/// How the states of a model are visited.
#[derive(Clone, Copy, Debug)]
pub enum Search {
    /// Breadth first on one thread, until a shortest counterexample to `invariant` is found.
    Counterexample { invariant: &'static str },
    /// Every state, until any invariant fails.
    Exhaustive { thread_count: usize },
    /// Seeded random walks, until `state_count` states have been visited.
    Random { seed: u64, state_count: usize, thread_count: usize },
}

/// The result of a search.
#[derive(Debug)]
pub struct Report {
    /// Distinct states; a random search counts every visit.
    pub state_count: usize,
    /// For each violated invariant, the actions that lead to the violation.
    pub counterexamples: BTreeMap<&'static str, Vec<String>>,
    /// For each reachability property that holds, the actions that reach it.
    pub examples: BTreeMap<&'static str, Vec<String>>,
    /// The reachability properties that no visited state satisfies.
    pub unreached: Vec<&'static str>,
}

/// Checks the properties of `model`.
pub fn check_model<M>(model: M, search: Search) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let builder = model.checker().finish_when(HasDiscoveries::AnyFailures);
    match search {
        Search::Counterexample { invariant } => create_report(
            builder.finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs(),
        ),
        Search::Exhaustive { thread_count } => {
            create_report(builder.threads(thread_count).spawn_dfs())
        }
        Search::Random { seed, state_count, thread_count } => create_report(
            builder
                .threads(thread_count)
                .target_state_count(state_count)
                .spawn_simulation(seed, SwarmChooser),
        ),
    }
}

/// Returns the state after `actions`, each of which must be enabled.
pub(super) fn replay_actions<M: Model>(
    model: &M,
    initial: M::State,
    actions: &[M::Action],
) -> M::State
where
    M::Action: Copy + Debug + PartialEq,
{
    actions.iter().fold(initial, |state, action| {
        let mut enabled = Vec::new();
        model.actions(&state, &mut enabled);
        let next = enabled.contains(action).then(|| model.next_state(&state, *action)).flatten();
        next.unwrap_or_else(|| panic!("{action:?} of the prefix is not enabled"))
    })
}

/// Gives each kind of action a random weight per walk. With uniform choices, every walk would use
/// up its faults in its first steps.
#[derive(Clone)]
struct SwarmChooser;

impl<M: Model> Chooser<M> for SwarmChooser {
    type State = (u64, StdRng);

    fn new_state(&self, seed: u64) -> Self::State {
        (seed, StdRng::seed_from_u64(seed))
    }

    fn choose_initial_state(&self, _: &mut Self::State, _: &[M::State]) -> usize {
        0
    }

    fn choose_action(
        &self,
        (seed, rng): &mut Self::State,
        _: &M::State,
        actions: &[M::Action],
    ) -> usize {
        let get_weight = |index: &usize| {
            let mut hasher = DefaultHasher::new();
            (*seed, std::mem::discriminant(&actions[*index])).hash(&mut hasher);
            8u32.pow((hasher.finish() % 4) as u32)
        };
        let indexes: Vec<usize> = (0..actions.len()).collect();
        *indexes.choose_weighted(rng, get_weight).expect("the checker offers at least one action")
    }
}

fn create_report<M: Model>(checker: impl Checker<M>) -> Report
where
    M::State: Clone + PartialEq,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = checker.join();
    let mut discoveries = checker.discoveries();
    let mut report = Report {
        state_count: checker.unique_state_count(),
        counterexamples: BTreeMap::new(),
        examples: BTreeMap::new(),
        unreached: Vec::new(),
    };
    for property in checker.model().properties() {
        let is_invariant = property.expectation == Expectation::Always;
        match discoveries.remove(property.name) {
            Some(path) => {
                let traces =
                    if is_invariant { &mut report.counterexamples } else { &mut report.examples };
                traces.insert(
                    property.name,
                    path.into_actions().iter().map(|action| format!("{action:?}")).collect(),
                );
            }
            None if !is_invariant => report.unreached.push(property.name),
            None => {}
        }
    }
    report
}
