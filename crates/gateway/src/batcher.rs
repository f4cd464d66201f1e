//! Lets concurrent calls share one call to an operator, which costs it as much as 10 to 30 requests.

use std::time::Duration;

use tokio::{sync::mpsc, time::sleep};

/// Least time between two dispatches. An item that follows a pause is dispatched at once.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(3);

/// The limits on calls in progress bound the queue.
pub struct Batcher<T>(mpsc::UnboundedSender<T>);

impl<T: Send + 'static> Batcher<T> {
    /// Spawns a task that passes the queued items to `dispatch_items`, in order.
    pub fn start(mut dispatch_items: impl FnMut(Vec<T>) + Send + 'static) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut items = Vec::new();
            while receiver.recv_many(&mut items, usize::MAX).await > 0 {
                dispatch_items(std::mem::take(&mut items));
                sleep(DISPATCH_INTERVAL).await;
            }
        });
        Self(sender)
    }

    /// Drops `item` if the runtime is shutting down.
    pub fn queue_item(&self, item: T) {
        self.0.send(item).ok();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn dispatch_first_item_at_once_and_later_ones_together() {
        let (start, (sender, mut batches)) = (Instant::now(), mpsc::unbounded_channel());
        let batcher = Batcher::start(move |items| sender.send((start.elapsed(), items)).unwrap());
        batcher.queue_item(1);
        assert_eq!(batches.recv().await, Some((Duration::ZERO, vec![1])));
        batcher.queue_item(2);
        sleep(Duration::from_millis(1)).await;
        batcher.queue_item(3);
        assert_eq!(batches.recv().await, Some((DISPATCH_INTERVAL, vec![2, 3])));
    }
}
