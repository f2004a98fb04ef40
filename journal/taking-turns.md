# Taking turns
