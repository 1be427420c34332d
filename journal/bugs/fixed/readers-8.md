# readers-8: `--limit` with a cursor file never moved on

State: fixed.

Found by a model tester. A page that was cut saved no cursor.

Fix: the last page is printed whole. The find's script then times out, since its later runs rightly wait for new rows. One that stops such runs gets each of its 1,800 rows once, and from 0.5.0 only 25.

Test: `test_a_limit_with_a_cursor_file_takes_whole_pages`.

`tests/finds/readers/limit_with_a_cursor_file.py` replaces the tester's script, which no longer gave a verdict (B158).
