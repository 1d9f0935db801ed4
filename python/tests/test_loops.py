"""Drawn training loops end with one process's model, and the same bits at every rank. See loops.py."""

import uuid

from conftest import PATIENT, each, run_ranks, seats


def run_loops(lab, folder, kind, layout, first, count, env=lambda rank: {}):
    store = folder / uuid.uuid4().hex
    arguments = ["loop_ranks.py", kind, first, count, store]
    run_ranks(lab, arguments, layout, PATIENT + 10 * count, lambda rank: {"BRAID_JOB": store.name, **env(rank)})
    assert len({hashes.read_text() for hashes in folder.glob(f"{store.name}.*")}) == 1


def test_drawn_loops_agree_with_one_process(lab, tmp_path, pytestconfig):
    options = pytestconfig.option
    worlds = [(kind, layout) for kind in ("fixed", "elastic") for layout in (seats(1), seats(2))] * options.at_once
    count = -(-options.loops // len(worlds))
    each(lambda i: run_loops(lab, tmp_path, *worlds[i], options.first + i * count, count), range(len(worlds)))
