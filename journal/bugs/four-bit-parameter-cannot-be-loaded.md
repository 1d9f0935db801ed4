# `load_state_dict()` raised for a parameter of four bits

**Showed.** `NotImplementedError`, in any PyTorch program on a machine with an agent, once it had read a file.

**Found by** an independent tester of the clients.

**Cause.** [The search for older checkpoints](older-checkpoint-under-ddps-broadcast.md) casts a sample of each tensor, and PyTorch cannot cast that type.

**Fix.** A tensor that cannot be cast has no sample.

**Cost.** None. Such a parameter cannot be trained.

**Test.** `a_parameter_of_four_bits_is_loaded` in `setback_ranks.py`.
