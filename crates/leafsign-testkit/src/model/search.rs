//! Runs a model and reports what the search found.

use std::collections::BTreeMap;
use std::thread::available_parallelism;

use stateright::{Checker, Expectation, HasDiscoveries, Model as _};

use super::{Model, Protocol};

/// The result of a search.
#[derive(Debug, Default)]
pub struct Report {
    pub state_count: usize,
    /// For each violated invariant, the actions that lead to the violation.
    pub counterexamples: BTreeMap<&'static str, Vec<String>>,
    /// For each reachability property, whether a visited state satisfies it.
    pub reachability: BTreeMap<&'static str, bool>,
}

impl<P: Protocol> Model<P> {
    /// Visits every state, or stops at the first violated invariant.
    pub fn search_exhaustively(self) -> Report {
        let thread_count = available_parallelism().map_or(1, |count| count.get().min(4));
        let builder = self.checker().finish_when(HasDiscoveries::AnyFailures);
        create_report(builder.threads(thread_count).spawn_dfs())
    }

    /// Searches breadth first on one thread, for the shortest trace that violates `invariant`.
    pub fn find_counterexample(self, invariant: &'static str) -> Report {
        let goal = HasDiscoveries::AnyOf([invariant].into());
        create_report(self.checker().finish_when(goal).spawn_bfs())
    }
}

fn create_report<P: Protocol>(checker: impl Checker<Model<P>>) -> Report {
    let checker = checker.join();
    let mut discoveries = checker.discoveries();
    let mut report = Report { state_count: checker.unique_state_count(), ..Report::default() };
    for property in P::list_properties() {
        let path = discoveries.remove(property.name);
        if property.expectation != Expectation::Always {
            report.reachability.insert(property.name, path.is_some());
        } else if let Some(path) = path {
            let actions = path.into_actions().into_iter().map(|action| format!("{action:?}"));
            report.counterexamples.insert(property.name, actions.collect());
        }
    }
    report
}
