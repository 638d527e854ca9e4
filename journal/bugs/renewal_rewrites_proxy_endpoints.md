# `renew-certificate` added the members to endpoints that named only a load balancer

Case `renewal_rewrites_proxy_endpoints` (tests/cases/11-members). Found by a model tester of the fixes.

## How it showed

Later credentials from `principal add` then lacked the load balancer. No release has this bug.

## Cause

The new code that keeps the cluster directory current appended every member.

## Fix

It appends only to a file that names a current or former member.

## Test

The case, which failed before this change and passes with it.

## Cost

None.
