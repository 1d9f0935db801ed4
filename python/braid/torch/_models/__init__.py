"""What DDP and FSDP2 need: their passes as steps, and the check that all sites hold one model."""
