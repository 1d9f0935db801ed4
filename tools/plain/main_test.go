package main

import (
	"go/ast"
	"go/parser"
	"testing"
)

func TestComplaints(t *testing.T) {
	for statement, wrong := range map[string]bool{
		"if err := f(); err != nil {}": false,
		"if x.n = f(); x.n > 0 {}":     true,
		"if n++; n > 3 {}":             true,
		"if f(); ok {}":                true,
		"switch n += 2; n {}":          true,
		"_ = a && b || c":              true,
		"_ = a || b && c":              true,
		"_ = (a && b) || c":            false,
		"_ = a && (b || c)":            false,
	} {
		code, err := parser.ParseExpr("func() { " + statement + " }")
		if err != nil {
			t.Fatal(err)
		}
		found := false
		for node := range ast.Preorder(code) {
			found = found || complaint(node) != ""
		}
		if found != wrong {
			t.Errorf("%s: complaint is %v, want %v", statement, found, wrong)
		}
	}
}
