"""An array outside any container is compared by its shape and type, as those inside one are."""

import numpy as np
import pytest
from conftest import each, together

import braid


@pytest.mark.parametrize(
    ("operation", "usual", "odd"),
    [
        ("broadcast", np.array(0, np.int32), np.array(1.5, np.float32)),
        ("broadcast", np.ones((2, 3)), np.ones((3, 2))),
        ("all_gather", np.ones(2, np.int32), np.ones(2, np.float32)),
        ("all_gather", np.ones(8, np.uint8), np.ones(2, np.float32)),
        ("all_reduce", np.ones((2, 3)), np.ones((3, 2))),
    ],
)
def test_arrays_of_one_size_and_another_shape_or_type_abort_the_step(team, operation, usual, odd):
    jobs = team.join()
    ends = together(lambda job: getattr(job, operation)(usual if job.rank else odd), jobs)
    assert all(isinstance(end, braid.AbortedError) and end.cause == "mismatch" for end in ends), ends
    assert all(
        (result == usual.flat[0] * (3 if operation == "all_reduce" else 1)).all()
        for result in each(lambda job: getattr(job, operation)(usual), jobs)
    )
