package catchup

// PlantLevel is for the planted bug that lets a new member vote before it has applied the last commits.
func (r *Replica) PlantLevel() { r.applied = r.ledger.Commits() }
