// Package backup copies a running cluster to a bucket in the layout of package archive, and repairs what earlier runs
// have stored there. Packages restore and recovery read the result. docs/operations/backup.md describes all three.
package backup
