# A failed try left gradients of zero, by which an optimizer moved unused weights

- **Found by:** an independent check of the clients, for FSDP2's unused layers; a drawn test then showed the wider kind.
- **Showed:** With `zero_grad(set_to_none=False)`, AdamW decayed a layer that only a failed try had given a gradient, from then on and with no error. A try may use other layers than its retry, as under LayerDrop. Under DDP only the ranks that had used the layer decayed it.
- **Cause:** That `zero_grad()` makes zeros, and an optimizer skips only `None`. Elastic put back which gradients exist, but a fixed job did not. DDP's reducer also remembered which parameters the failed try had used.
- **Fix:** `Strays` notes which parameters have no gradient as a try's first is about to be added. In a retry, those that the script has cleared are `None` again at the same point, or before an optimizer's step. The reducer forgets the failed try's passes.
- **Turned down:** Removing them in `iteration()`. A gradient of NaN also stands for those that FSDP2 held back and has lost, so a script that clears nothing would go unnoticed.
- **Not Braid's:** A script that loads an *earlier* iteration's weights keeps the zeros that later iterations have made, since no checkpoint has them. Two drawn rollbacks differed from a plain run for that reason. Gloo gives the same weights as Braid when it makes the same rollbacks.
- **Cost:** A look at each `.grad`, once in each named iteration.
- **Test:** `python/tests/test_stray_gradients.py`.
