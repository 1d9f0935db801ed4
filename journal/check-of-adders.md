# A check of adders, batches, the tally, bursts and credit

A model that wrote none of these read them against the promises, and tried to break them.
