# A product of finite inputs was NaN

**Showed.** The f16 product of 300, 300 and 0 on a ring committed with NaN in a third of its elements. The drawn test then showed infinities for f64 even on a star.

**Found by** an independent check of streams and collectives.

**Cause.** A partial product was rounded to its type in order to travel, and overflowed or vanished there. At one site, f64 was multiplied with no wider range either.

**Fix.** Every input of a product of floats goes to the root as it is, whatever the schedule or the opening. The root multiplies fractions and adds exponents. So only the whole product can be out of range.

**Rejected.** Scaling a slice by one power of two, as a sum is: the partial products of one slice can differ by far more than the type's range.

**Cost.** A large product is not combined on the way. While a job's hosts run different releases, its step may abort with "a partial sum came by another tree".

**Test.** `TestAProductDoesNotOverflowOrVanishOnTheWay`.
