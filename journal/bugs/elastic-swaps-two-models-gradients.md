# `Elastic` added one DDP model's gradients to another's

**Found by** an independent check of the PyTorch client.

**Showed.** One site ran two models of one shape in the other order. The attempt committed with (150.5, 51.5) for (2, 200).

**Cause.** [The fix for fixed jobs](two-models-swap-gradients.md) missed `Elastic`'s own hook, whose buckets were matched by order and size.

**Fix.** The step's label covers each bucket's model and index. Models are numbered by their names in the state, and not by the order of the arguments, which also matched their buffers.

**Cost.** Such an attempt aborts, and the tenth in a row raises at every site. The sites must run one release of the Python package.

**Test.** Those of `with_towers` in `test_elastic_models.py`.
