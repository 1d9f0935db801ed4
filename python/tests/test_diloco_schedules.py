"""A DiLoCo site that jumps has the others' rate, or stops."""

import pytest
import torch

import braid
from braid.torch.elastic._progress import Progress


def scheduled():
    model = torch.nn.Linear(1, 1)
    (optimizer := torch.optim.SGD(model.parameters(), 1.0)).step()
    return model, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)


def test_a_schedule_goes_back_though_its_optimizer_was_loaded_first():
    model, schedule = scheduled()
    schedule.optimizer.param_groups[0]["lr"] = 0.5**5
    progress = Progress(model, schedule, 4)
    progress.next = 5
    progress.jump_to(2)
    assert schedule.optimizer.param_groups[0]["lr"] == 0.25


def trained_after_a_jump():
    model, schedule = scheduled()
    progress, trained = Progress(model, None, 4), []
    progress.jump_to(25)
    with pytest.raises(braid.BraidError, match="schedule="):
        for iteration in progress.train_to(40):
            trained.append(iteration)
            if iteration % 10 == 9:
                schedule.step()
    return trained


def test_a_scheduler_that_steps_once_an_epoch_stops_the_site():
    assert trained_after_a_jump()[-1] == 29


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: diloco-rates-after-a-jump")
def test_it_does_so_before_the_site_has_trained_at_a_wrong_rate():
    assert trained_after_a_jump() == [25]
