//! Checks each model, and that it finds a counterexample for each mutant.
//!
//! `-- --ignored` runs the larger bounds, and `-- --nocapture` prints state counts and traces.

mod cold_start;
mod commit_gaps;
mod generations;
mod head_transfer;
mod head_writes;
mod heads;
mod incarnations;
mod kept_history;
mod layout_changes;
mod leases;
mod liveness;
mod member_restores;
mod members;
mod migration;
mod partial_copies;
mod record_copies;
mod records;
mod regions;
mod resumed_attempts;
mod skip_cost;
mod store_changes;
mod unread_stores;
mod witnesses;

use std::collections::BTreeMap;

use leafsign_testkit::model::{Model, Protocol};

/// Searches every state of `model`, and returns which reachability properties hold.
fn assert_safe<P: Protocol>(model: Model<P>) -> BTreeMap<&'static str, bool> {
    let description = format!("{model:?}");
    let report = model.search_exhaustively();
    println!("{} states: {description}", report.state_count);
    assert!(
        report.counterexamples.is_empty(),
        "{description} violates {:#?}",
        report.counterexamples
    );
    report.reachability
}

/// Also asserts that each reachability property holds in one of `models`.
fn assert_safe_and_reachable<P: Protocol>(models: impl IntoIterator<Item = Model<P>>) {
    let mut reachability = BTreeMap::<_, bool>::new();
    for (property, is_reached) in models.into_iter().flat_map(assert_safe) {
        *reachability.entry(property).or_default() |= is_reached;
    }
    reachability.retain(|_, is_reached| !*is_reached);
    assert!(reachability.is_empty(), "no search reached {:?}", reachability.keys());
}

fn assert_counterexample<P: Protocol>(model: Model<P>, invariant: &'static str) {
    let report = model.find_counterexample(invariant);
    let state_count = report.state_count;
    let Some(trace) = report.counterexamples.get(invariant) else {
        panic!("expected a counterexample to {invariant:?} in {state_count} states")
    };
    println!("{invariant:?} fails after {state_count} states: {}", trace.join("; "));
}

/// Builds a model from `config`, `config, mutant` or either followed by `; prefix`.
macro_rules! create_model {
    ($model:ty: $config:expr $(, $mutant:expr)? $(; $prefix:expr)?) => {
        <$model>::new($config)$(.with_mutant($mutant))?$(.with_prefix($prefix))?
    };
}

/// Defines the tests of one model type. Each model is a list of `create_model!`'s arguments.
///
/// No invariant may fail in the models of `safe` and `deep`. Each line of `counterexamples` is a
/// test that expects its invariant to fail.
macro_rules! define_model_tests {
    (
        $model:ty;
        safe: [$(($($safe:tt)*)),* $(,)?]
        $(deep: [$(($($deep:tt)*)),* $(,)?])?
        counterexamples: [$($name:ident: ($($broken:tt)*) => $invariant:expr),* $(,)?]
    ) => {
        #[test]
        fn invariants_hold_in_every_state() {
            crate::assert_safe_and_reachable([$(crate::create_model!($model: $($safe)*)),*]);
        }

        $(
            #[test]
            #[ignore = "takes minutes"]
            fn invariants_hold_with_larger_bounds() {
                $(crate::assert_safe(crate::create_model!($model: $($deep)*));)*
            }
        )?

        $(
            #[test]
            fn $name() {
                crate::assert_counterexample(crate::create_model!($model: $($broken)*), $invariant);
            }
        )*
    };
}

use {create_model, define_model_tests};
