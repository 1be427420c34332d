# settings-6: sums that span a site's first or last second stayed provisional

State: fixed.

Found by a model tester. Seconds outside a lane's life never turn final.

Fix: a query counts them as final, up to the newest final second. Closing them in blocks was rejected, since a version can be dated back to them after a replay.

Test: `Silences.ASumThatOutlastsItsSiteTurnsFinal`.
