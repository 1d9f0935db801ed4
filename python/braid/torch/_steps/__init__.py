"""Which calls make a step, how a step travels, and what follows when one fails."""
