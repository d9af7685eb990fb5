# A lost zone at full count, again

## The question for real machines

With 300 storage machines and 400,000 databases, does a zone's loss at the peak of a storm leave no database waiting over 5 s?

[The last such run](full-size.md) made some databases wait 51 s, and a few then refused to suspend. Bugs with those symptoms have been fixed since, and [one machine](checks-of-0.3.0.md#a-zone-lost-in-a-storm) with 35,000 awake databases now stays under 3 s.
One machine can't show what 600 storage nodes do to the catalog's leader, or to each other's links, when a third of them fall silent together. So the question needs the full count of nodes, but only small machines for them.
