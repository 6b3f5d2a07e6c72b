package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"regexp"
	"slices"
	"strings"
)

// change is one mutant.
type change struct {
	file, function string
	line           int
	// what is the code and what becomes of it.
	what string
}

// name identifies a mutant across edits that only move lines.
func (c change) name() string { return fmt.Sprintf("%s %s: %s", c.file, c.function, c.what) }

// edit replaces the source's bytes from one offset to another. No edit adds a
// line, so the compiler's messages point into the real file.
type edit struct {
	from, to int
	text     string
}

// instrumenter puts all of one file's mutants into its source.
type instrumenter struct {
	file, function string
	source         []byte
	positions      *token.FileSet
	// changes has the mutants of all files so far. A mutant's number is its index plus one.
	changes    []change
	edits      []edit
	conditions map[ast.Expr]bool
	// alike counts the mutants that would share a name, so that each gets its own.
	alike map[string]int
}

// unmutated matches the statements whose removal no test of behaviour is meant
// to see: locks are the race detector's to check, and logs nobody's.
var unmutated = regexp.MustCompile(`^(panic\(|[\w.]*\.(R?Lock|R?Unlock|[Ll]og\.\w+)\()`)

// instrument returns a file's source with its mutants, which it appends to changes.
func instrument(file string, changes []change) (string, []change, error) {
	source, err := os.ReadFile(file)
	if err != nil {
		return "", nil, err
	}
	in := &instrumenter{file: file, source: source, positions: token.NewFileSet(), changes: changes,
		conditions: map[ast.Expr]bool{}, alike: map[string]int{}}
	tree, err := parser.ParseFile(in.positions, file, source, 0)
	if err != nil {
		return "", nil, err
	}
	in.replace(tree.Name.End(), tree.Name.End(), `; import "example.com/levee/tools/mutate/mutant"`)
	for _, declaration := range tree.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Body != nil {
			in.function = f.Name.Name
			ast.Inspect(f.Body, in.visit)
		}
	}
	slices.SortStableFunc(in.edits, func(a, b edit) int { return cmp.Compare(a.from, b.from) })
	var out strings.Builder
	done := 0
	for _, e := range in.edits {
		out.Write(source[done:e.from])
		out.WriteString(e.text)
		done = e.to
	}
	out.Write(source[done:])
	return out.String() + "var _ = mutant.On\n", in.changes, nil
}

func (in *instrumenter) visit(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.GenDecl:
		return n.Tok != token.CONST
	case *ast.BlockStmt:
		in.statements(n.List)
	case *ast.CaseClause:
		in.statements(n.Body)
	case *ast.IfStmt:
		in.condition(n.Cond)
	case *ast.SwitchStmt:
		for _, clause := range n.Body.List {
			for _, e := range clause.(*ast.CaseClause).List {
				if n.Tag == nil {
					in.condition(e)
				}
			}
		}
	case *ast.BinaryExpr:
		in.binary(n)
	}
	return true
}

// statements makes a mutant without each call and assignment.
func (in *instrumenter) statements(list []ast.Stmt) {
	for _, statement := range list {
		switch s := statement.(type) {
		case *ast.ExprStmt, *ast.IncDecStmt:
		case *ast.AssignStmt:
			if s.Tok == token.DEFINE {
				continue
			}
		default:
			continue
		}
		if !unmutated.MatchString(in.text(statement)) {
			in.wrap(statement, fmt.Sprintf("if !mutant.On(%d) { ", in.add(statement, "removed")), " }")
		}
	}
}

// condition makes two mutants of each term of a condition: always true, and always false.
func (in *instrumenter) condition(e ast.Expr) {
	e = ast.Unparen(e)
	if b, ok := e.(*ast.BinaryExpr); ok && (b.Op == token.LAND || b.Op == token.LOR) {
		in.condition(b.X)
		in.condition(b.Y)
	} else if !in.conditions[e] {
		in.conditions[e] = true
		in.wrap(e, fmt.Sprintf("mutant.Condition(%d, ", in.add(e, "true")), ")")
		in.add(e, "false")
	}
}

// binary moves the boundary of a comparison by one.
func (in *instrumenter) binary(b *ast.BinaryExpr) {
	switch b.Op {
	case token.LAND, token.LOR:
		in.condition(b)
	case token.EQL, token.NEQ:
		in.condition(b)
	case token.LSS, token.LEQ, token.GTR, token.GEQ:
		order, orEqual := 1, b.Op == token.LEQ || b.Op == token.GEQ
		if b.Op == token.LSS || b.Op == token.LEQ {
			order = -1
		}
		in.wrap(b, fmt.Sprintf("mutant.Compare(%d, %d, %v, ", in.add(b, "off by one"), order, orEqual), ")")
		in.replace(b.OpPos, b.OpPos+token.Pos(len(b.Op.String())), ",")
	}
}

func (in *instrumenter) offset(p token.Pos) int { return in.positions.Position(p).Offset }

// text returns a node's source on one line, cut short if it is long.
func (in *instrumenter) text(n ast.Node) string {
	return fmt.Sprintf("%.80s", strings.Join(strings.Fields(string(in.source[in.offset(n.Pos()):in.offset(n.End())])), " "))
}

func (in *instrumenter) add(n ast.Node, becomes string) (id int) {
	c := change{in.file, in.function, in.positions.Position(n.Pos()).Line, in.text(n) + " => " + becomes}
	in.alike[c.name()]++
	if count := in.alike[c.name()]; count > 1 {
		c.what += fmt.Sprintf(" (%d)", count)
	}
	in.changes = append(in.changes, c)
	return len(in.changes)
}

func (in *instrumenter) replace(from, to token.Pos, text string) {
	in.edits = append(in.edits, edit{in.offset(from), in.offset(to), text})
}

// wrap must be called for outer nodes first. Their openings then come first, and their closings last.
func (in *instrumenter) wrap(n ast.Node, opening, closing string) {
	in.replace(n.Pos(), n.Pos(), opening)
	in.edits = slices.Insert(in.edits, 0, edit{in.offset(n.End()), in.offset(n.End()), closing})
}
