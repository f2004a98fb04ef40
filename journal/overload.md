# A burst costs nothing after it ends
