// Package model holds a Promela model of one step of the commit protocol, and
// the test that has spin check it exhaustively. It has no Go code of its own.
package model
