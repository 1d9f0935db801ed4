"""torch.distributed.checkpoint needs no shared file system."""

import sys
from pathlib import Path

from conftest import PATIENT, seats


def test_a_save_can_be_loaded_or_fails_and_an_empty_disk_is_filled(lab, tmp_path):
    ranks = lab.start_sites([sys.executable, Path(__file__).with_name("checkpoint_ranks.py"), tmp_path], seats(2))
    assert [rank.wait(2 * PATIENT) for rank in ranks] == [0] * len(ranks)
