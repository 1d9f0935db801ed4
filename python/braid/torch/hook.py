"""DDP's communication hook."""

# DDP inspects the hook's annotations, so they must not be postponed here.

import torch
import torch.distributed as dist

from .sync import Sync


def ddp_hook(sync: Sync, bucket: dist.GradBucket) -> torch.futures.Future[torch.Tensor]:
    """Average DDP's gradients across sites: ``model.register_comm_hook(sync, ddp_hook)``.

    Buckets travel while the backward pass goes on, all in one step. If that
    fails, backward() raises, and the model is ready for another attempt.
    """
    work = sync.all_reduce(bucket.buffer(), "avg")
    return work.get_future().then(lambda future: future.value()[0])
