"""Drawn training loops have one process's model whichever steps are in doubt, and end wherever one fails. See failing_loop_ranks.py."""

from conftest import PATIENT, each, run_ranks, seats


def test_drawn_loops_agree_with_one_process(lab, tmp_path, pytestconfig):
    options = pytestconfig.option
    layouts = [seats(1), seats(2)] * options.at_once
    count = -(-options.loops // len(layouts) // 2)  # half as many as test_loops.py, which has elastic ones too

    def run(i):
        store = tmp_path / f"{tmp_path.name}-{i}"
        arguments = ["failing_loop_ranks.py", options.first + i * count, count, store]
        run_ranks(lab, arguments, layouts[i], PATIENT + 20 * count, lambda rank: {"BRAID_JOB": store.name})
        assert len({hashes.read_text() for hashes in tmp_path.glob(f"{store.name}.*")}) == 1

    each(run, range(len(layouts)))
