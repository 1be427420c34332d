# B30: A sorted file of two clocks reads as loss

State: no fix.

It is what is left of [field-2](fixed/field-2.md), and had only been argued. Once the file is sorted, arrivals that are stamped 5 s ahead are byte for byte those of a WAN that takes 5 s longer.

**Test.** `tests/system/test_tap_limits.py`.
