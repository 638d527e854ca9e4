package engine

import "slices"

// HasHashTrees reports whether every current table has a hash tree, so that the manifest's hash determines each row that a lookup returns.
func (e *Engine) HasHashTrees() bool {
	return e.current.Load().hasHashTrees
}

// haveHashTrees needs open tables.
func haveHashTrees(tables []*table) bool {
	return !slices.ContainsFunc(tables, func(listed *table) bool { return listed.hashTree.root == digestRoot{} })
}
