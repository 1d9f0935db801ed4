"""Ray Train counts only its own cluster's workers, whatever the size of PyTorch's world."""

from __future__ import annotations

import traceback

from .._settings import switch
from ..errors import BraidError
from ._layout import Run


def check_launch(hosts: list[int], is_wrapped: bool = False) -> None:
    """Refuse one site's launch, with ranks on these hosts, if it is Ray Train's and would train wrongly with other sites."""
    by_ray = any(frame.f_globals.get("__name__", "").startswith("ray.train.") for frame, _ in traceback.walk_stack(None))
    if not by_ray or len(Run(hosts).first_hosts) == 1:
        return
    if len(hosts) == 1 and not is_wrapped:
        raise BraidError("with one worker, Ray Train's prepare_model() averages no gradients: give every site two or more")
    if not switch("BRAID_DATA_BY_SITE", False):
        raise BraidError(
            "Ray Train shares its datasets out among this site's workers alone, so every site would train on the same rows. "
            "Give each site's trainer rows of its own, use dist.get_rank() and not Ray's, "
            "and set BRAID_DATA_BY_SITE=1 for the workers"
        )
