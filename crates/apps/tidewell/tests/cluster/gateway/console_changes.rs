//! The console's forms and figures for teams, and its drafts.

async fn lacks(fault: &str) {
    let name = format!("console-changes-{fault}.js");
    super::in_a_browser_with(&name, include_str!("console-changes.js"), &[("FAULT", fault)]).await;
}

#[tokio::test]
async fn saving_leaves_other_limits_alone() {
    lacks("untouchedLimits").await;
}

#[tokio::test]
async fn a_stale_cells_draft_changes_no_other_row() {
    lacks("staleCell").await;
}

#[tokio::test]
async fn a_slip_in_a_limit_is_refused() {
    lacks("slips").await;
}

#[tokio::test]
async fn long_figures_fit_and_are_not_rounded_up_to_their_limit() {
    lacks("figures").await;
}

#[tokio::test]
async fn a_blocked_team_is_marked() {
    lacks("block").await;
}
