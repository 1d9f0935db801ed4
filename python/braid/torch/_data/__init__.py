"""How each collective moves its tensors, inside a site and between sites."""
