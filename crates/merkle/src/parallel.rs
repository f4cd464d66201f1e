//! Parallel execution of bulk work.

use rayon::prelude::*;

/// Fewest tasks that use the thread pool, so that a small state never starts it.
const MIN_PARALLEL_TASKS: usize = 64;
/// Number of tasks that run while the results of as many earlier ones are handled.
const PIPELINE_LENGTH: usize = 16;

/// Applies `run_task` to each task and its index, and returns the results in order. A task should
/// take at least a millisecond.
pub fn try_map_tasks<T: Send, U: Send, E: Send>(
    tasks: impl IntoIterator<Item = T>,
    run_task: impl Fn(usize, T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    let tasks: Vec<_> = tasks.into_iter().enumerate().collect();
    let run_task = |(index, task)| run_task(index, task);
    if tasks.len() < MIN_PARALLEL_TASKS {
        tasks.into_iter().map(run_task).collect()
    } else {
        tasks.into_par_iter().map(run_task).collect()
    }
}

/// Runs both tasks, on two threads if `is_parallel`.
pub fn join_tasks<T: Send, U: Send>(
    is_parallel: bool,
    run_first: impl FnOnce() -> T + Send,
    run_second: impl FnOnce() -> U + Send,
) -> (T, U) {
    match is_parallel {
        true => rayon::join(run_first, run_second),
        false => (run_first(), run_second()),
    }
}

/// Passes the result of `run_task` for each task to `handle_result`, in order. If `is_parallel`,
/// the other threads run the next tasks meanwhile.
pub fn try_pipeline_tasks<T: Send, U: Send, E: Send>(
    is_parallel: bool,
    mut tasks: impl Iterator<Item = T>,
    run_task: impl Fn(T) -> Result<U, E> + Sync,
    mut handle_result: impl FnMut(U) -> Result<(), E> + Send,
) -> Result<(), E> {
    if !is_parallel {
        return tasks.try_for_each(|task| handle_result(run_task(task)?));
    }
    let mut results = Vec::new();
    loop {
        let group = Vec::from_iter(tasks.by_ref().take(PIPELINE_LENGTH));
        let (handled, next_results) = rayon::join(
            || results.into_iter().try_for_each(&mut handle_result),
            || group.into_par_iter().map(&run_task).collect(),
        );
        results = handled.and::<Vec<U>>(next_results)?;
        if results.is_empty() {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handle_pipelined_results_in_order_until_first_error() {
        for (task_error, result_error) in [(100, 100), (50, 100), (100, 99)] {
            let mut handled = Vec::new();
            let check_index = |index, error| {
                if index == error {
                    Err(index)
                } else {
                    Ok(index)
                }
            };
            let result = try_pipeline_tasks(
                true,
                0..100,
                |index| check_index(index, task_error),
                |index| check_index(index, result_error).map(|index| handled.push(index)),
            );
            assert_eq!(
                result.err().unwrap_or(handled.len()),
                task_error.min(result_error)
            );
            assert!(handled.iter().copied().eq(0..handled.len()));
        }
    }
}
