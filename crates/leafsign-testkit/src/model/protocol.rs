//! What every model shares: its configuration, its mutant and its link to the checker.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::Property;

/// The state of a modelled protocol, and its transitions.
pub trait Protocol: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    /// The bounds that make the model finite, and its variants.
    type Config: Copy + Debug + Send + Sync;
    type Action: Copy + Debug + PartialEq + Send + Sync;
    /// Each value removes one rule.
    type Mutant: Copy + Debug + PartialEq + Send + Sync;

    fn new(model: &Model<Self>) -> Self;
    fn list_actions(&self, model: &Model<Self>, actions: &mut Vec<Self::Action>);
    fn apply_action(&mut self, model: &Model<Self>, action: Self::Action);
    fn list_properties() -> Vec<Property<Model<Self>>>;
}

/// One finite instance of a protocol.
#[derive(Clone, Debug)]
pub struct Model<P: Protocol> {
    pub(super) config: P::Config,
    pub(super) mutant: Option<P::Mutant>,
    prefix: &'static [P::Action],
}

impl<P: Protocol> Model<P> {
    pub fn new(config: P::Config) -> Self {
        Self { config, mutant: None, prefix: &[] }
    }

    pub fn with_mutant(self, mutant: P::Mutant) -> Self {
        Self { mutant: Some(mutant), ..self }
    }

    /// Starts the search after the actions of `prefix`, each of which must be enabled.
    pub fn with_prefix(self, prefix: &'static [P::Action]) -> Self {
        Self { prefix, ..self }
    }

    pub(super) fn has_mutant(&self, mutant: P::Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    /// Applies `action` to `state` if it is enabled, and returns whether it was.
    pub(super) fn try_action(&self, state: &mut P, action: P::Action) -> bool {
        let mut enabled = Vec::new();
        state.list_actions(self, &mut enabled);
        let is_enabled = enabled.contains(&action);
        if is_enabled {
            state.apply_action(self, action);
        }
        is_enabled
    }
}

impl<P: Protocol> stateright::Model for Model<P> {
    type State = P;
    type Action = P::Action;

    fn init_states(&self) -> Vec<P> {
        let mut state = P::new(self);
        for action in self.prefix {
            assert!(self.try_action(&mut state, *action), "{action:?} of the prefix is disabled");
        }
        vec![state]
    }

    fn actions(&self, state: &P, actions: &mut Vec<P::Action>) {
        state.list_actions(self, actions);
    }

    fn next_state(&self, state: &P, action: P::Action) -> Option<P> {
        let mut next = state.clone();
        next.apply_action(self, action);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        P::list_properties()
    }
}
