"""With FSDP2, a retry is right or raises. See sharded_retry_ranks.py."""

from conftest import run_ranks

CASES = [
    "an_abort_inside_the_pass_is_retried",
    "a_signal_inside_the_pass_is_retried_or_refused",
    "held_passes_count_once",
    "held_passes_are_kept_if_nothing_has_cleared_them",
    "held_passes_count_once_after_a_failure_in_another_group",
    "a_zero_grad_before_settle_is_seen",
    "a_zero_grad_before_a_later_settle_is_seen",
    "an_optimizer_finds_no_gradient_while_they_are_held",
    "a_signal_among_shards_is_final",
    "a_signal_at_one_site_sends_every_site_back",
    "a_signal_between_two_reduced_passes_sends_every_site_back",
    "settle_alone_stops_nobody",
    "the_models_zero_grad_reaches_a_gathered_unit",
    "the_models_zero_grad_reaches_a_gathered_unit_though_nothing_has_failed",
    "a_loss_may_use_a_parameter_that_the_pass_does_not",
    "held_passes_count_once_if_the_root_is_gathered",
    "a_held_pass_that_fails_must_be_cleared",
    "two_roots_are_one_step",
    "an_all_reduce_hook_is_refused",
    "shards_across_sites_are_retried",
    "pipelines_are_guarded",
    "a_signal_at_one_of_two_shards_is_final",
]


def test_fsdp(lab, tmp_path):
    run_ranks(lab, ["sharded_retry_ranks.py", ",".join(CASES), 2, tmp_path / "store"], {"east": [0, 1], "north": [0, 1]}, patience=600)
