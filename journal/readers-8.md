# readers-8: `--limit` with a cursor file never moved on

State: fixed.

Found by a model tester. A page that was cut saved no cursor.

Fix: the last page is printed whole. The find's script then times out, since its later runs rightly wait for new rows.

Test: `test_a_limit_with_a_cursor_file_takes_whole_pages`.
