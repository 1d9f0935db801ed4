// Package model holds Promela models of a change of view, and the test that has spin search them: the decree
// (register.pml), seals and the settlement (view.pml), and the decree while its panel moves (compose.pml).
package model
