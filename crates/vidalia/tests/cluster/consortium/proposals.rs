//! Proposals of one operator in quick succession.

use super::operators::Consortium;

#[tokio::test]
async fn wait_for_the_rate_limit_of_proposals() {
    let consortium = Consortium::found_registry().await;
    std::thread::scope(|scope| {
        for quota in 101..105 {
            let workspace = &consortium.workspace;
            scope.spawn(move || {
                let change = format!("site-limits --site 0 --receipt-quota {quota} --account-quota 100 --capacity-tonnes 1000");
                let command = format!("governance propose --config 0/config.toml {change}");
                assert_eq!(workspace.check_command(&command, 0)["status"], "open");
            });
        }
    });
}
