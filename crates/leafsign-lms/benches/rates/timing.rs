//! Times competing cases in turn, so that a change in the machine's load affects all of them.

use std::time::{Duration, Instant};

const RUN_COUNT: usize = 7;
const MIN_RUN_TIME: Duration = Duration::from_millis(50);

/// A function that does `operation_count` operations per call.
pub struct Case<'a> {
    name: String,
    pub operation_count: u32,
    run: Box<dyn Fn() + 'a>,
}

impl<'a> Case<'a> {
    pub fn new(name: impl ToString, operation_count: u32, run: impl Fn() + 'a) -> Self {
        Self { name: name.to_string(), operation_count, run: Box::new(run) }
    }

    fn measure_rate(&self) -> f64 {
        let (start, mut operation_count) = (Instant::now(), 0);
        while start.elapsed() < MIN_RUN_TIME {
            (self.run)();
            operation_count += self.operation_count;
        }
        f64::from(operation_count) / start.elapsed().as_secs_f64()
    }
}

/// Operations per second over the runs of one case.
pub struct Rates {
    pub name: String,
    pub min: f64,
    pub median: f64,
    pub max: f64,
}

pub fn measure_alternately(cases: Vec<Case>) -> Vec<Rates> {
    let runs: [Vec<f64>; RUN_COUNT] =
        std::array::from_fn(|_| cases.iter().map(Case::measure_rate).collect());
    let summarize_case = |(index, case): (usize, Case)| {
        let mut rates = runs.each_ref().map(|run| run[index]);
        rates.sort_by(f64::total_cmp);
        Rates {
            name: case.name,
            min: rates[0],
            median: rates[RUN_COUNT / 2],
            max: rates[RUN_COUNT - 1],
        }
    };
    cases.into_iter().enumerate().map(summarize_case).collect()
}
