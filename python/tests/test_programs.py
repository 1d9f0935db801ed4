"""Drawn programs of collectives agree with Gloo, whatever aborts or interrupts them. See programs.py."""

from concurrent.futures import ThreadPoolExecutor

from conftest import PATIENT, UNEQUAL, run_ranks, seats

LAYOUTS = [seats(1), seats(2), seats(1, 2), UNEQUAL]


def test_drawn_programs_agree_with_gloo(lab, tmp_path, pytestconfig):
    options = pytestconfig.option
    worlds = LAYOUTS * options.at_once
    count = -(-options.programs // len(worlds))

    def run_world(i):
        arguments = ["program_ranks.py", options.first + i * count, count, tmp_path / f"store{i}"]
        run_ranks(lab, arguments, worlds[i], patience=PATIENT + 5 * count)

    with ThreadPoolExecutor(len(worlds)) as pool:
        list(pool.map(run_world, range(len(worlds))))
