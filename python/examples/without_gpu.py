"""Run a Megatron-Core script on CPUs, as in the lab: without_gpu.py SCRIPT [ARGUMENTS]

Megatron-Core takes a GPU for granted, whatever the backend. Nothing here concerns Braid.
"""

import runpy
import sys
from typing import Any
from unittest import mock

import torch
from torch.overrides import TorchFunctionMode


class OnCpu(TorchFunctionMode):
    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function is torch.Tensor.cuda:
            return args[0]
        kwargs = {name: "cpu" if name == "device" and "cuda" in str(value) else value for name, value in (kwargs or {}).items()}
        result = function(*args, **kwargs)
        return result.replace("torch.", "torch.cuda.") if function is torch.Tensor.type and isinstance(result, str) else result


del sys.argv[0]
with (
    mock.patch("megatron.core.tensor_parallel.random._set_cuda_rng_state", lambda state, **unused: torch.set_rng_state(state)),
    mock.patch("megatron.core.tensor_parallel.random._get_cuda_rng_state", lambda **unused: torch.get_rng_state()),
    mock.patch.multiple(torch.cuda, set_device=mock.DEFAULT, synchronize=mock.DEFAULT, current_device=lambda: "cpu"),
    mock.patch.multiple(torch.cuda, manual_seed=torch.default_generator.manual_seed, get_rng_state=torch.get_rng_state),
    OnCpu(),
):
    runpy.run_path(sys.argv[0], run_name="__main__")
