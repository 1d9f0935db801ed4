"""What DDP and FSDP2 need: their passes as steps, retries, and the check that all sites hold one model."""
