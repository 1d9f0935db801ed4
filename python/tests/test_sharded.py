"""With FSDP2, gradients count once, and a failure loses the job. See sharded_ranks.py."""

from conftest import run_ranks

CASES = [
    "held_passes_are_kept_if_nothing_has_cleared_them",
    "an_optimizer_finds_no_gradient_while_they_are_held",
    "settle_alone_stops_nobody",
    "the_models_zero_grad_reaches_a_gathered_unit_though_nothing_has_failed",
    "a_loss_may_use_a_parameter_that_the_pass_does_not",
    "two_roots_are_one_step",
    "an_all_reduce_hook_is_refused",
    "shards_across_sites_are_right_or_lose_the_job",
    "pipelines_are_guarded",
]


def test_fsdp(lab, tmp_path):
    run_ranks(lab, ["sharded_ranks.py", ",".join(CASES), 2, tmp_path / "store"], {"east": [0, 1], "north": [0, 1]}, patience=600)
