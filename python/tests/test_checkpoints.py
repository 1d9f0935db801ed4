"""torch.distributed.checkpoint needs no shared file system."""

import sys
from pathlib import Path

import pytest
import torch
import torch.distributed.checkpoint as dcp
from conftest import PATIENT, seats


def test_a_save_can_be_loaded_or_fails_and_an_empty_disk_is_filled(lab, tmp_path):
    ranks = lab.start_sites([sys.executable, Path(__file__).with_name("checkpoint_ranks.py"), tmp_path], seats(2))
    assert [rank.wait(2 * PATIENT) for rank in ranks] == [0] * len(ranks)


def meet(lab, *arguments):
    ranks = lab.start_sites([sys.executable, Path(__file__).with_name("checkpoint_fault_ranks.py"), *arguments], seats(1))
    assert [rank.wait(2 * PATIENT) for rank in ranks] == [0] * len(ranks)


@pytest.mark.parametrize("fault", ["late_lookups", "one_error"])
def test_a_shared_folder_that_seems_not_to_be_keeps_its_checkpoint(lab, tmp_path, fault):
    meet(lab, fault, tmp_path)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
@pytest.mark.parametrize("name", ["step-3", "again"])
def test_a_death_amid_a_save_leaves_nothing_that_only_seems_whole(lab, tmp_path, name):
    meet(lab, "death", tmp_path, name)
    found = list(tmp_path.glob("*/*/.metadata"))
    assert len(found) >= 3
    for metadata in found:
        folder = metadata.parent
        assert len(list(folder.glob("*.distcp"))) == 3, folder
        dcp.load(state := {"weights": torch.zeros(6)}, checkpoint_id=folder, no_dist=True)
        assert len(state["weights"].unique()) == 1, (folder, state)


def test_disks_with_different_saves_of_one_name_are_not_mixed(lab, tmp_path):
    meet(lab, "older_under_one_name", tmp_path)


def test_a_thread_copies_a_save_over_an_earlier_one_while_training_goes_on(lab, tmp_path):
    meet(lab, "while_it_trains", tmp_path)
