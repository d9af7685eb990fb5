# Following keys ahead

## The problem

A new user's first page on a cold database of 8 GiB waited for the store once or twice in each of about six statements. The warm-up holds the small trees, and nothing can hold the large ones.
Yet few of those statements depend on each other. [The manual](../docs/following-keys.md) says what was built.
