// Package model holds Promela models of one step of the commit protocol, of its notes and of a revival, and
// the test that has spin check them exhaustively. It has no Go code of its own.
package model
