# The layout of the system tests

## Problem

The 1,957 Python cases lay in 150 files that were named after the occasion on which they were found, such as `test_review.py`. Most of
those imported another test file. The tests of one subject could not be found, and the same helper existed under several names.

## Options

| option | result |
| --- | --- |
| Move whole files into directories | Most files mix several subjects, so the directories would mean little. |
| Move each test function, by hand | Other changes to the tests would conflict for hours. |
| Move each test function with a script on the syntax tree | Chosen. |

The script followed the references of each test. A helper with one user went to the file of that user, and one with several to `support/`.
Equal helpers were merged. Different ones with one name were renamed, among them twelve fixtures called `connection`.
The result has about 90 files of under 650 lines each.

The name, the markers and the number of fixtures of each collected case were equal before and after.

## Expected failures

`expected_failures.txt` became markers. Many entries name one case of a parametrized test, whose parameters come from dictionaries or
stacked decorators, so `xfail_cases` names them by id. Only the ten cases that fail without any fault or timing are strict.
