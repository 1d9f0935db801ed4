"""Training that goes on when a site is lost: see docs/elastic.md."""

from .diloco import DiLoCo
from .elastic import Attempt, Elastic

__all__ = ["Attempt", "DiLoCo", "Elastic"]
