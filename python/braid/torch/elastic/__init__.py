"""Training that goes on when a site is lost: see docs/elastic.md."""

from ._attributes import Attributes
from ._batches import GlobalBatches
from ._member import Attempt
from .diloco import DiLoCo
from .elastic import Elastic

__all__ = ["Attempt", "Attributes", "DiLoCo", "Elastic", "GlobalBatches"]
