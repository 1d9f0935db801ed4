// Package model holds Promela models of a founding, and the test that has spin search them:
// claims and echoes (claim.pml), the ending of a run that is changing its view (founding.pml), and of one whose relays then lose the fence (disk.pml).
// elders.pml has claims at a site that grows.
package model
