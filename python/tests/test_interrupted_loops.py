"""Drawn loops with signals and subgroups end with one process's model, or with an error. See interrupted_loop_ranks.py."""

from collections import Counter

from conftest import PATIENT, each, run_ranks, seats


def test_drawn_loops_are_right_or_refused_at_every_rank(lab, tmp_path, pytestconfig):
    options = pytestconfig.option
    layouts = [seats(1), seats(2)] * options.at_once
    count = -(-options.loops // len(layouts))

    def run(i):
        store = tmp_path / f"{tmp_path.name}-{i}"
        first = options.first + (i * count if options.loops > 1 else 0)
        arguments = ["interrupted_loop_ranks.py", first, count, store]
        run_ranks(lab, arguments, layouts[i], PATIENT + 20 * count, lambda rank: {"BRAID_JOB": store.name})
        (endings,) = {file.read_text() for file in tmp_path.glob(f"{store.name}.*")}
        return [line.split(maxsplit=1)[1] for line in endings.splitlines()]

    print(Counter(ending for endings in each(run, range(len(layouts))) for ending in endings))
